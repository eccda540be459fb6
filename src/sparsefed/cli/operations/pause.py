"""`sparsefed pause`."""

import argparse

from sparsefed.cli.options import add_config_argument, add_model_name_argument, connect_operator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with connect_operator(arguments) as client:
        has_others = client.update_settings(paused=True).models.added
        models = client.list_models() if has_others else []
    print("Training is paused. Acknowledged updates are kept, and devices keep forecasting.")
    if names := [model.name for model in models if not model.paused]:
        print(f"Other models still train: {', '.join(names)}. Pause each with --model NAME.")
    return 0
