# A wrong certificate replaced a good one

## How it showed

A process should keep its old certificate if the new files are wrong. But it took up one that had expired, or was for another host, and then nobody could connect.
An independent tester of the operator's procedures found it.

## The cause

A renewal checked only that the key belonged to the certificate.

## The fix

A new certificate must be valid at present. If the current one covers the host of the process's URL, or is signed by an authority in its `--tls-ca`, the same must hold for the new one.
Those two checks are relative, because peers may know the process by other names and trust other authorities, and a correct renewal must not be refused.
The files are read every 2 s, so a certificate that is not valid yet is taken up once it is.

## The tests

`a_certificate_that_peers_would_refuse_does_not_replace_a_good_one` (`access`).

`a_process_takes_up_a_new_certificate_from_its_file` depended on the bug: it saw a renewal by installing a certificate for another host, and waiting until connections failed.
It now drops and restores a second name, which still shows two renewals, and then checks that one for another host is refused.

A developer who did not write that change has judged the test stricter than before. It still sees each of two renewals in a handshake, within the same time, and still shows that a client refuses a certificate that lacks the name which it dialled.
It now also checks that the second name worked at first, so that its failure can only come from the renewal, and that the server's own name works after each step. The one demand that it dropped was the bug.

## What the fix cost

A certificate that drops the process's own host takes a restart. A process cannot know the other names by which clients reach it, so it does not notice if one of those is dropped.
