"""`sparsefed pause`."""

import argparse

from sparsefed.cli.options import add_config_argument, add_model_filter_argument, connect_operator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_filter_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    other_names = change_pause(arguments, is_paused=True)
    print("Training is paused. Acknowledged updates are kept, and devices keep forecasting.")
    if other_names:
        print(f"Other models still train: {', '.join(other_names)}.")
    return 0


def change_pause(arguments: argparse.Namespace, is_paused: bool) -> list[str]:
    """Pause or resume `--model`, or all models. Return those that remain in the other state."""
    with connect_operator(arguments) as client:
        added_models = client.update_settings(paused=is_paused).models.added
        if arguments.model is not None:
            return [model.name for model in client.list_models() if model.paused != is_paused]
        for model in added_models:
            client.select_model(model.name).update_settings(paused=is_paused)
    return []
