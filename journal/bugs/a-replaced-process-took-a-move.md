# A server's former process took a move that was meant for its replacement

An independent test of moves, by a model, found this.

## How it showed

A migration was given up after its target had been told to expect the tenant. That process was cut off from the controller, and
another with the same server id replaced it. The migration was repeated, and the new process's attach was slow. The former process then attached,
opened by itself and saved WAL in generation 2. The old owner went on saying, about 50 times, that the WAL ended earlier in generation 1, and confirmed routes named it.

## The cause

The owner's last index named a server id, which both processes had. The leader prolonged the old owner's last lease on the word of the
present process that it had not attached.

## The fix

The index now names the session in which the target was told to expect the tenant, and the leader prolongs only on the word of that session.
If the target has another session by the time of the hand-over, the move is prepared again.

| Option | Verdict |
|---|---|
| Expectations expire. | The repeat can come within any time limit, and a move must be finished however long the store is down. |
| The leader never prolongs for a server that has had another process. | Safe only while its records last, and every move after a restart would lose its reads in an outage. |
| A nonce for each announcement. | Two migrations that are prepared at once would displace each other's. |
| The session. | Chosen. It is random, belongs to one process, and ends the expectation when it ends. |

The lower 32 bits of the session take the place of the server id, so the index's layout is the same.

Reading that code turned up four smaller faults, which are fixed too:

- A late copy of an earlier announcement replaced a later one.
- A migration whose sender left while it was being saved never had its last lease prolonged.
- A repeat that joined a hand-over which was then refused got `conflict`, and blamed a request that nobody had made. A second independent test showed this one.
- The last flush let appends go on as soon as the attachment's token was cancelled, but appends look at a flag that is set a moment later.
  No run has shown that race. Its test covers the flag alone.

## The tests

The model `hand_over` now replaces the target's process at any step and repeats the move. It catches the flaws `NamesAServer`, which is this bug, and
`AsksThePresentProcess`. The code's tests are `a_process_that_has_been_replaced_does_not_take_the_move_of_its_replacement`,
`a_last_lease_is_prolonged_only_on_the_word_of_the_session_that_the_index_names` and `a_move_is_prepared_again_if_another_process_has_replaced`.

## The cost

A move makes no further request. `tidewell inspect` shows the session's number as `successor`, and no longer the server.
