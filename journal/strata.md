# History as a stack of strata

## The problem

A layer covers a range of pages and a range of the log, so a tenant's layers are rectangles. We need
to find the rectangles under a point in logarithmic time among 500,000, to take a snapshot for every
read, to prove before each commit that they leave no hole, and to spend under 250 bytes on each. Neon's
layer search has chosen the wrong layer, and a tenant with 308,000 layers saw a p99 of 2.5 s.

## Options

We reasoned about these and built only the last.

1. **Free rectangles with a persistent coverage tree,** as Neon has. It allows any compaction, but every
   layer costs tree nodes, and "no hole" is a sweep over the plane.
2. **Key ranges aligned to powers of two,** with a sorted list for each. Search is simple, but dense
   pages at the start of a 64-bit space leave about 50 empty ranges, which have either useless files or
   no proof that they are empty.
3. **Images only where pages changed, with holes meaning "look further down".** A page that never
   changes is then found by walking every later image, and an image that is dropped by mistake silently
   exposes an older one.
4. **Strata.** Every flush, merge or imaging makes layers that together cover *every* page for one
   stretch of the log. An image stratum names the earlier stratum's layer again where nothing changed.

## Why strata

The problem becomes one-dimensional. The map is a sorted list, a search is two binary searches, and a
hole can only be a gap between two neighbours. A layer's pages are given by its first page and its
neighbour's, so a hole inside a stratum cannot even be written down. The list splits naturally into
the immutable chunks that the remote index needs, so one structure serves both
([chunked-index.md](chunked-index.md) has the measurements).

## What it costs

- A compaction makes a whole stratum in one commit. For a tenant of a terabyte that is a long job,
  whose work a crash loses. Newer flushes are merged beside it, so reads and ingest go on meanwhile.
- A huge tenant with one small hot range gets images only when its deltas reach half its size. Until
  then it relies on merges, and on chains being cut ([bounded-chains.md](bounded-chains.md)).
- Each image stratum repeats the references to the layers that it shares.
