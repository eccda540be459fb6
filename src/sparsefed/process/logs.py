"""JSON Lines logging for the server processes."""

import logging
import sys

import structlog


def configure_logging(**fields: object) -> None:
    """Write structlog and standard library records to stderr, each with `fields` added."""

    def add_fields(
        _logger: object, _method: str, event: structlog.typing.EventDict
    ) -> structlog.typing.EventDict:
        return {**fields, **event}

    processors: list[structlog.typing.Processor] = [
        structlog.contextvars.merge_contextvars,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso", utc=True),
        add_fields,
        # Not dict_tracebacks: it would log local variables, which may hold credentials.
        structlog.processors.format_exc_info,
    ]
    renderer = structlog.processors.JSONRenderer()
    # Unlike structlog's own loggers, a standard handler does not raise when the disk is full.
    structlog.configure(
        processors=[*processors, structlog.stdlib.ProcessorFormatter.wrap_for_formatter],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=lambda *_: logging.getLogger("sparsefed"),
    )
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(
        structlog.stdlib.ProcessorFormatter(processor=renderer, foreign_pre_chain=processors)
    )
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("sparsefed").setLevel(logging.INFO)
    logging.captureWarnings(True)
