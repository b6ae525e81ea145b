# Pages like a database's

The first synthetic pages were half zeros and half noise. The server's `pack` drops the zeros, sees that the rest is
noise, and never runs LZ4. Real pages do need LZ4, so every figure measured with those pages understated the processor
time that real data takes. `content = "rows"` generates pages that cost what real ones cost. This page records the check
of that generator against two real databases.

## The real pages

PostgreSQL 15.18 and SQLite 3.40.1, both with pages of 8,192 bytes, were given the same two tables. The indexes were
created before the rows were loaded, so their pages split as they do in service.

- `packages` has 63,642 rows of real text from Debian's package index: name, version, maintainer, section, size,
  SHA-256, dependencies and summary. It has a primary key and an index on the name.
- `orders` has 150,000 made-up rows: a counter, a random UUID, a customer, a rising time, an amount, a status and one of
  those summaries. It has a primary key, and indexes on the UUID and on customer and time. A tenth of the rows were then
  updated, and Postgres was vacuumed.

## The comparison

Every page of each file was measured. Sizes and times are means for one page. A run of zeros here has at least 24 bytes,
which is about what `pack` leaves out. "Shrinks" is the share of pages that LZ4 shrinks by a tenth or more once those runs
are removed. Times are the best of five passes on one AMD EPYC core.

| Pages | Count | LZ4, bytes | In zero runs, % | Shrinks, % | `pack`, bytes | `pack`, µs | `unpack`, µs |
|---|---|---|---|---|---|---|---|
| Postgres, heap of `orders` | 2,610 | 5,191 | 1 | 100 | 5,202 | 18.4 | 3.8 |
| Postgres, B-trees of `orders` | 2,022 | 4,494 | 24 | 73 | 4,716 | 11.6 | 1.5 |
| Postgres, heap of `packages` | 2,883 | 4,279 | 1 | 100 | 4,291 | 16.5 | 3.9 |
| Postgres, B-trees of `packages` | 619 | 3,338 | 32 | 100 | 3,345 | 13.9 | 1.8 |
| **Postgres, all** | 8,134 | 4,554 | 9 | 93 | 4,617 | 13.5 | 2.7 |
| SQLite, `orders` | 4,422 | 5,805 | 10 | 79 | 5,950 | 16.0 | 3.0 |
| SQLite, `packages` | 2,848 | 4,386 | 3 | 100 | 4,402 | 14.3 | 2.8 |
| **SQLite, all** | 7,270 | 5,249 | 7 | 87 | 5,343 | 13.8 | 2.6 |
| **`content = "rows"`**, three seeds | 3,000 each | 4,895 to 4,920 | 7 | 100 | 4,909 to 4,933 | 14.6 to 15.1 | 2.1 to 2.3 |
| `content = "noise"` | 3,000 | 4,143 | 50 | 0 | 4,116 | 3.6 | 0.4 |

The rows for "all" were timed by themselves, and came out faster than their parts. That difference, up to 15%, shows how
much the times on this shared machine vary.

The generated pages lie between the two databases in size, have as many zeros, and take as long to pack. They unpack
about a fifth faster than real pages, and 40% faster than Postgres heap pages, so they somewhat flatter a read that
unpacks. They also vary less: real data has some pages that LZ4 cannot shrink, and the generator makes none.
Noise pages cost a quarter as much to pack and a seventh as much to unpack.

## How the bytes are made

**Every image is generated afresh,** in 2.4 µs. Drawing images from a pool would be cheaper, but then a server could
return another page's image and be taken for right, and a compressor with a long window would find repeats that real
data does not have.

**Small payloads are cut from a stock** of 4 MiB of such pages, because `records.toml` needs six million of them a
second. The stock has no free space in it: a patch of zeros that the server lost could go unnoticed.

**A word's length is fixed by its rank.** When the seed chose the lengths, the few commonest words decided a page's
LZ4 size, which ranged from 4,778 to 4,958 bytes over five seeds.

## What this does not show

Records land at uniform offsets, as the workload format demands, and not on the boundaries of rows. A page that has taken
hundreds of records is therefore a mosaic of 59-byte or 100-byte pieces of rows. Such pages were not compared with real
ones, and neither was the log itself.
