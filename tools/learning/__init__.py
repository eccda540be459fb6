"""Learning experiments. Their parallelism comes from processes, so BLAS gets one thread each."""

import os

# NumPy's OpenBLAS reads this at import. A thread per core in every process was 16 times slower.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
