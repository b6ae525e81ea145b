# The simulation's last reads can ask too much

## How it showed

A developer's runs on fresh seeds found it. Three seeds of about 9,500 failed after their faults were over. None had a wrong answer or lost log.

## The causes

| Seed | The failure | The cause |
|---|---|---|
| 593683355002487 | It waited in vain for every page to be read. | The auditor asks for all pages of all tenants at once, and allows each read 10 s. That was 7.3 MB of unpacked pages, on a link that carried about 370 KB a second. The code at `42adfe8` fails this seed too if its auditor is made to take unpacked pages. |
| 567 | The same. | A wiped server had one connection to the store, 1 MB of disk and 4 MB of memory, and its reads of 1,994 pages often took over 10 s. This is from the trace alone. |
| 593683355000003, at `42adfe8` and `cc0f6e0` | A process started a thread. | The auditor listed so many layers that the server encoded the answer on another thread, as it is meant to. The simulation allows no threads. |

## What remains

The third is fixed: a server whose runtime has only one thread now encodes large answers on it.

The first two are open, and the simulation's limits are unchanged. They would need an auditor that
reads in pieces, which was not tried. Those two seeds now pass, but the auditor is the same, and
a seed's course changes with the code. So the script that replayed them was removed. A later run of 20,000 seeds had no such failure.
