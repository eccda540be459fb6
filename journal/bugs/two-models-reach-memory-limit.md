# Two models can exceed the smallest tier's 64 MB (open)

**Found by** a model, which reran the earlier reproductions at `add4e945`.

**How it showed.** An agent of the 128 MB tier has two built-in models of 1,000,000 parameters, 10 columns and 28 days of rows, as many as `add-model` gives it. Its peak RSS was 64.4 MB in one run beside other cases.
Three more runs had 63.8, 63.8 and 63.9 MB, beside three of `dda41162` with 63.5, 63.7 and 63.7.

**Cause.** Not established. The estimate of `add-model` left only about 0.3 MB, and the agent has grown by about 0.2.

**Fix and test.** None yet. The estimate needs a margin, or the agent less memory.
