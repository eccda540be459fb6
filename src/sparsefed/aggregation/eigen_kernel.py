"""The eigendecomposition of curvature factors, in single precision.

Householder reflections make the matrix tridiagonal, and implicit QL steps make it diagonal. LAPACK
is slow for so small a matrix, because it calls BLAS for each short vector. Here every row has the
same constant length, so each inner loop compiles to a few vector instructions.
See journal/version-latency.md.
"""

import math

import numba
import numpy as np
from numpy import float32, uint64
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Doubles = NDArray[np.float64]

ROW_LENGTH = 128
# Both are absolute, for a mean eigenvalue of 1. Smaller elements would lead to subnormal products.
_MINIMUM_ELEMENT = 1e-10
_TOLERANCE = 1e-7
_MAXIMUM_STEP_COUNT = 30 * ROW_LENGTH
_VECTOR_LENGTH = 16

_compile_kernel = numba.njit(nogil=True, error_model="numpy", fastmath={"contract"})


def decompose_factors(factors: Floats) -> tuple[Floats, Floats]:
    """Like `np.linalg.eigh`, in any order, for symmetric `factors` with a mean diagonal of 1."""
    count, size, column_count = factors.shape
    if not size == column_count <= ROW_LENGTH:
        raise ValueError(f"expected squares of at most {ROW_LENGTH} rows, got {factors.shape}")
    bases, work_rows = _create_rows(count * size).reshape(count, size, -1), _create_rows(size + 1)
    values = np.zeros((count, size))
    is_converged = _decompose_each(
        np.ascontiguousarray(factors), bases, values, work_rows[1:], work_rows[0], np.zeros(size)
    )
    if not is_converged or not np.isfinite(values).all():
        return np.linalg.eigh(factors)
    return values.astype(np.float32), bases[:, :, :size].swapaxes(-1, -2)


def _create_rows(row_count: int) -> Floats:
    """Return aligned zeros. A vector that crosses two cache lines takes twice as long to store."""
    buffer = np.zeros(row_count * ROW_LENGTH + _VECTOR_LENGTH, np.float32)
    start = -buffer.ctypes.data // buffer.itemsize % _VECTOR_LENGTH
    return buffer[start : start + row_count * ROW_LENGTH].reshape(row_count, ROW_LENGTH)


@_compile_kernel
def _decompose_each(
    factors: Floats,
    bases: Floats,
    values: Doubles,
    matrix: Floats,
    product: Floats,
    subdiagonal: Doubles,
) -> bool:
    """Store the eigenvectors in the rows of `bases`. The last three arguments are work space."""
    for index in range(len(factors)):
        _reduce_to_tridiagonal(factors[index], matrix, product, values[index], subdiagonal)
        _accumulate_reflections(matrix, bases[index], product)
        if not _diagonalize(bases[index].reshape(-1), values[index], subdiagonal):
            return False
    return True


@_compile_kernel
def _reduce_to_tridiagonal(
    factor: Floats, matrix: Floats, product: Floats, diagonal: Doubles, subdiagonal: Doubles
) -> None:
    """Store in each row of `matrix` the vector v of a reflection, I - v v^T."""
    size = len(matrix)
    for row in range(uint64(size)):
        for column in range(uint64(size)):
            element = factor[row, column]
            matrix[row, column] = float32(0) if abs(element) < _MINIMUM_ELEMENT else element
    for index in range(size):
        vector = matrix[index]
        diagonal[index], subdiagonal[index] = vector[index], 0
        _clear_prefix(vector, index + 1)
        square_sum = _multiply_rows(vector, vector)
        if square_sum < _TOLERANCE**2:
            _clear_prefix(vector, size)
            continue
        first = np.float64(vector[index + 1])
        norm = math.copysign(math.sqrt(square_sum), first)
        subdiagonal[index], vector[index + 1] = -norm, first + norm
        scale = float32(1 / math.sqrt(square_sum + first * norm))
        for column in range(uint64(ROW_LENGTH)):
            vector[column] *= scale
        _combine_rows(matrix, vector, index + 1, product)
        overlap = _multiply_rows(vector, product)
        for column in range(uint64(ROW_LENGTH)):
            product[column] -= float32(overlap / 2) * vector[column]
        _clear_prefix(product, index + 1)
        for row in range(uint64(index + 1), uint64(size)):
            vector_element, product_element = vector[row], product[row]
            for column in range(uint64(ROW_LENGTH)):
                matrix[row, column] -= (
                    vector_element * product[column] + product_element * vector[column]
                )


@_compile_kernel
def _accumulate_reflections(vectors: Floats, basis: Floats, product: Floats) -> None:
    """Turn the zeros of `basis` into the transpose of the reflections' product."""
    size = len(vectors)
    for index in range(size - 1, -1, -1):  # In this order, the earlier rows do not change.
        vector, basis[index, index] = vectors[index], 1
        _combine_rows(basis, vector, index + 1, product)
        for row in range(uint64(index + 1), uint64(size)):
            element = vector[row]
            for column in range(uint64(ROW_LENGTH)):
                basis[row, column] -= element * product[column]
    for row in range(uint64(size)):
        for column in range(row):
            basis[row, column], basis[column, row] = basis[column, row], basis[row, column]


@_compile_kernel
def _combine_rows(matrix: Floats, weights: Floats, first_row: int, result: Floats) -> None:
    _clear_prefix(result, len(result))
    for row in range(uint64(first_row), uint64(len(matrix))):
        weight = weights[row]
        for column in range(uint64(ROW_LENGTH)):
            result[column] += weight * matrix[row, column]


@_compile_kernel
def _clear_prefix(row: Floats, length: int) -> None:
    for column in range(uint64(length)):
        row[column] = 0


@numba.njit(nogil=True, fastmath={"contract", "reassoc"})
def _multiply_rows(left: Floats, right: Floats) -> float:
    total = 0.0
    for column in range(uint64(ROW_LENGTH)):
        total += np.float64(left[column]) * right[column]
    return total


@_compile_kernel
def _diagonalize(basis: Floats, diagonal: Doubles, subdiagonal: Doubles) -> bool:
    """Take QL steps with Wilkinson's shift, and rotate the rows of the flat `basis` alike.

    Return False without convergence.
    """
    first = 0
    for _ in range(_MAXIMUM_STEP_COUNT):
        while first < len(diagonal) and abs(subdiagonal[first]) <= _TOLERANCE:
            first += 1
        if first == len(diagonal):
            return True
        last = first + 1
        while last < len(diagonal) - 1 and abs(subdiagonal[last]) > _TOLERANCE:
            last += 1
        ratio = (diagonal[first + 1] - diagonal[first]) / (2 * subdiagonal[first])
        root = math.copysign(math.sqrt(ratio * ratio + 1), ratio)
        pivot = diagonal[last] - diagonal[first] + subdiagonal[first] / (ratio + root)
        sine, cosine, change = 1.0, 1.0, 0.0
        for index in range(last - 1, first - 1, -1):
            bulge, element = sine * subdiagonal[index], cosine * subdiagonal[index]
            square = bulge * bulge + pivot * pivot
            subdiagonal[index + 1] = radius = math.sqrt(square)
            # Each rotation waits for the last one, so the divisions must not wait for the root.
            sine, cosine = bulge / square * radius, pivot / square * radius
            lower = diagonal[index + 1] - change
            term = (diagonal[index] - lower) * sine + 2 * element * cosine
            change, pivot = sine * term, cosine * term - element
            diagonal[index + 1] = lower + change
            for offset in range(uint64(ROW_LENGTH)):
                position = uint64(index * ROW_LENGTH) + offset
                upper_element, lower_element = basis[position], basis[position + uint64(ROW_LENGTH)]
                basis[position] = float32(cosine) * upper_element - float32(sine) * lower_element
                basis[position + uint64(ROW_LENGTH)] = (
                    float32(sine) * upper_element + float32(cosine) * lower_element
                )
        diagonal[first] -= change
        subdiagonal[first], subdiagonal[last] = pivot, 0
    return False
