# One reading of a cell

## The problem

Eleven ordinary files were misread in silence, after [two attempts](reading-exports.md) had found none. The rules were right, but each route asked another part of them.
A table let one date vouch for its batch, a stored update skipped two refusals, NDJSON and commas presumed a point, Parquet's strings never heard of the description, and a grader forgot it.

## The rule

- `Column::read` makes every refusal that needs no other cell. Nothing bins a cell in any other way.
- `Shown` carries what a file has shown from batch to batch, looks ahead if it must, and refuses at the end what only the end can settle. Tables, updates and graders all read through it.
- A stored update records how it was read. Later bins give it the same meaning or cannot read it, and no cell of it vouches for another.
- A grader keeps its table's `Shape`, and opens rows as an embedder does.

`routes`, in `grade`, draws 150 pairs of exports of the same values, and sends rows by five routes as updates, as stored updates and through a grader. Each must get the byte that a typed table gives it, or a refusal by row and column. Over half must be read by every route.

## `1.250` between commas

A file with thousands has the bytes of a sound one with three decimals, so each option has a price.

| option | why not |
|---|---|
| Treat commas like semicolons | Every one-row update with three decimals would be refused under a Parquet table, and under all bins of earlier releases, which kept no point. |
| Keep in the bins that the table's cells showed a point | That leaves the same two gaps, and gives CSV other bins than Parquet. |
| Only warn of numbers far outside the range | It did that already. A column that begins at 0 has room for 1.25. |

What was built asks the cells, and then the bins. A program that writes `1.250` for 1.25 pads every number, so a bare `950` beside it is a contradiction. And the edges of the bins lie half-way between sampled numbers, so they show whether the table had whole numbers, cents or finer ones, in bins of any release, with no new field.
That first refused `2.000` in an update for a `NUMERIC(12,3)` that holds whole amounts. So new bins do note a table that pads its decimals, in the few columns where it matters.

The judgement waits for the end of the file. The cells are read with a point meanwhile, which keeps the fast path, and makes the outcome independent of the order of rows.

## What is left

- A column that is all `1.250` to `999.000` at its first training is read as decimals. So is a lone `1.250` in an update, if the table had cents and began near 0, or had finer numbers.
- `"1,250"` between commas is 1250, unless the table had small, fine numbers.
- A count of days under 10,000 among dates passes for a code, with a warning in an update.
