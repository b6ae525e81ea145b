#!/bin/bash
# The nth call runs v.py with the nth argument.
n=$(( $(cat /tmp/turn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/turn
[ "${!n}" = - ] || python3 bench/variants/v.py ${!n}
