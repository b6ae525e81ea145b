"""A SQLite program in a process of its own. Run as a program, this is that process."""

import contextlib
import json
import os
import sqlite3
import subprocess
import sys


@contextlib.contextmanager
def program(urls, extension=None):
    """Gives a function that opens a `file:` name or runs SQL, and returns the rows or the error's text."""
    command = [sys.executable, __file__, extension or os.environ["TIDEWELL_SQLITE"]]
    env = os.environ | {"TIDEWELL_URL": urls}
    process = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(line):
        print(line, file=process.stdin, flush=True)
        return json.loads(process.stdout.readline())

    ask.signal = process.send_signal
    try:
        yield ask
    finally:
        process.kill(), process.wait()


if __name__ == "__main__":
    connection = sqlite3.connect(":memory:")
    connection.enable_load_extension(True)
    connection.load_extension(sys.argv[1])
    for line in sys.stdin:
        try:
            if line.startswith("file:"):
                connection.close()
                connection, answer = sqlite3.connect(line.strip(), uri=True, isolation_level=None, timeout=20), []
            else:
                answer = connection.execute(line).fetchall()
        except sqlite3.Error as error:
            answer = str(error)
        print(json.dumps(answer), flush=True)
