"""Operations for the kernels that Numba lacks. LLVM compiles them for any processor."""

from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import ir
from numba.extending import intrinsic

_define_intrinsic = cast(Callable[[Callable[..., Any]], Callable[..., Any]], intrinsic)
_INT32 = ir.IntType(32)
_ROW = ir.VectorType(_INT32, 8)


@_define_intrinsic
def count_byte_ones(typing_context: Any, value: Any) -> Any:
    return value(value), lambda context, builder, signature, values: builder.ctpop(values[0])


@_define_intrinsic
def prefetch_element(typing_context: Any, array: Any, index: Any) -> Any:
    """Start loading `array[index]` into the cache. `index` may lie outside the array."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        pointer = _get_pointer(context, builder, array, values, ir.IntType(8))
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, _INT32, _INT32, _INT32])
        function = builder.module.declare_intrinsic("llvm.prefetch", [pointer.type], function_type)
        is_write, locality, is_data = _INT32(0), _INT32(3), _INT32(1)
        builder.call(function, [pointer, is_write, locality, is_data])

    return numba.void(array, index), generate_code


@_define_intrinsic
def store_shifted_row(
    typing_context: Any, target: Any, index: Any, table: Any, start: Any, addend: Any, shift: Any
) -> Any:
    """`target[index:][:8] = table[start:][:8] + addend << shift`, for uint32 and without bounds.

    Numba does not vectorize so short a loop.
    """

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        row = builder.load(_get_pointer(context, builder, table, values[2:4], _ROW), align=4)
        row = builder.add(row, _broadcast_integer(builder, values[4]))
        row = builder.shl(row, _broadcast_integer(builder, values[5]))
        builder.store(row, _get_pointer(context, builder, target, values[:2], _ROW), align=4)

    return numba.void(target, index, table, start, addend, shift), generate_code


def _get_pointer(context: Any, builder: Any, array_type: Any, values: Any, value_type: Any) -> Any:
    array, index = values
    start = context.make_array(array_type)(context, builder, array).data
    return builder.bitcast(builder.gep(start, [index]), value_type.as_pointer())


def _broadcast_integer(builder: Any, value: Any) -> Any:
    row = builder.insert_element(_ROW(None), builder.trunc(value, _INT32), _INT32(0))
    return builder.shuffle_vector(row, row, _ROW(None))
