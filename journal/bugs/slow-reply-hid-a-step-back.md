# A slow reply hid that the store's clock had stepped back

## How it showed

It was found by reading. The store dates a reply, and its clock then steps back by 20 s. A prompt reply shows that, and then the first one arrives, 8 s late. The store now seemed only 8 s behind.
An attach at that moment would date a slow commit of a crashed owner 12 s too early, which makes `lsn-at` too new.

## The cause

The store's lag went by the reply that arrived last, which need not be the one that was dated last.

## The fix

A reply does not lessen the lag that another has shown since its request was sent (`remote/src/store/date.rs`). Only the reply to a later request does.

## The test

`a_slow_reply_from_before_a_step_back…` in the same file. `nor_is_one_of_a_store_whose_slow_replies_hide…` already showed that an attach goes by that lag.

## What the fix cost

The false lag of [a reply that is merely late](late-reply-set-the-clock-back.md#what-it-cost) lasts one round trip longer, so the refusals that it can cause are a little more likely.
