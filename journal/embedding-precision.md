# One byte for an embedding's value, two for a gradient's

Values are still bytes, but members now use only a few of a byte's levels: see [disclosure](disclosure.md).

A float on the wire can be a NaN or 1e38, and 28 of them do not fit one hash block of a seal. So a tower's output is squashed
by `z / sqrt(1 + z²)` and rounded to a signed byte, in training and serving alike. The gradient passes straight through the
rounding, and travels as bfloat16, which keeps the range of a float and so needs no scale that panels would have to share.

We built the alternatives in a scratch copy. Each cell is the served AUC and the share certified at 80% approvals, on held-out
rows, one seed. Embeddings are squashed in every row of the table.

| embedding | gradient | `synth`, 400,000 × 200 | the same, ε = 1 | Taiwan |
|---|---|---|---|---|
| 4 × f32 | f32 | .8071, 62.3% | .8007, 62.4% | .7700, 81.0% |
| 4 × i8 | f32 | .8072, 62.3% | .8006, 62.4% | .7704, 81.1% |
| 4 × f32 | bf16 | .8071, 62.5% | .8008, 62.4% | .7700, 81.2% |
| **4 × i8** | **bf16** | .8071, 62.4% | .8005, 62.6% | .7702, 81.2% |
| 4 × 15 levels | bf16 | .8067, 61.8% | .8014, 61.2% | .7723, 80.8% |
| 2 × i8 | bf16 | .8068, 62.3% | .8009, 62.3% | .7720, 81.5% |
| 8 × i8 | bf16 | .8072, 62.2% | .8006, 62.5% | .7729, 81.1% |

Bytes cost nothing that we can measure, and a member sends 28 bytes a row instead of 112. Four bits begin to cost certified
answers. We expected width to matter, and in these worlds it does not. It stays at 4, which leaves room for data whose members
interact more, and still fits the hash block.

A trainer reads a gradient that is not finite, or is above 10,000, as zero. It judges value by value: skipping the step would
let one panel's trouble reach the others.
