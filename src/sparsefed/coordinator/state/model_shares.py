"""Checks that every model can still be planned after a change to the budget or to its shares."""

import contextlib
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from sparsefed.budget.capacity import estimate_daily_download_bytes, is_contact_affordable
from sparsefed.budget.plan import Plan
from sparsefed.budget.planner import check_upload_budget, create_plan
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.fleet.registry import MODEL_SETTING_NAMES, ModelRegistry
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.model_contexts import load_context
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.site_budgets import (
    check_sites,
    check_sites_after_change,
    count_manifest_bytes,
)
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

MINIMUM_SHARE = 0.01
CONTROL_SHARE_MESSAGE = "only the default model has control groups, and so a control_share"


def check_model_settings(control: Control, settings: Settings) -> None:
    """Raise InputError if `settings` change a value that is not the model's to change."""
    for name in Settings.__struct_fields__:
        if getattr(settings, name) == getattr(control.settings, name):
            continue
        if name == "minimum_tier":
            raise InputError("minimum_tier is set when a model is added or replaced")
        if control.model_id and name not in MODEL_SETTING_NAMES:
            raise InputError(f"{name} applies to all models, so its change takes no model's name")
        if control.model_id and name == "control_share":
            raise InputError(CONTROL_SHARE_MESSAGE)
        if name == "budget_share" and not (control.model_id and settings.budget_share):
            raise InputError(
                "only an added model has a budget_share, which must be a number; the default "
                "model has the rest"
            )


def check_shares(registry: ModelRegistry) -> None:
    for model in registry.added:
        if not MINIMUM_SHARE <= model.budget_share <= 1 - MINIMUM_SHARE:
            raise InputError(
                f"budget_share must be between {MINIMUM_SHARE} and {1 - MINIMUM_SHARE}, "
                f"not {model.budget_share:g}"
            )
    if registry.default_share < MINIMUM_SHARE:
        raise InputError(
            f"the added models would have {1 - registry.default_share:g} of the budget, and the "
            f"default model needs at least {MINIMUM_SHARE}; lower a budget_share"
        )


async def check_other_models(
    context: CoordinatorContext,
    registry: ModelRegistry,
    daily_bytes: int,
    changed_sites: dict[str, SiteSettings] | None = None,
) -> None:
    """Raise InputError unless all models but that of `context` fit their new shares and budgets."""
    check_shares(registry)
    shares = {model.model_id: (model.name, model.budget_share) for model in registry.added}
    shares[DEFAULT_MODEL_ID] = DEFAULT_MODEL_NAME, registry.default_share
    shares.pop(context.model_id)
    for model_id, (name, share) in shares.items():
        other = await load_context(context, model_id)
        view = await read_view(other)
        try:
            check_sites(changed_sites or {}, other.manifest, view.control)
            check_share_change(other.manifest, view.control, view.sites, share, daily_bytes)
        except InputError as error:
            raise InputError(describe_misfit(name, share, daily_bytes, error)) from error


def check_share_change(
    manifest: Manifest,
    control: Control,
    sites: Mapping[str, SiteSettings],
    share: float,
    daily_bytes: int,
) -> None:
    """Raise InputError if the model of `control` does not fit a new `share` of `daily_bytes`."""
    if (share, daily_bytes) == (control.plan.budget_share, control.plan.daily_bytes):
        return
    settings = replace(control.settings, daily_bytes=daily_bytes, budget_share=share)
    try:
        plan = create_plan(manifest, settings, control.device_counts, pace=control.progress.pace)
    except InputError:
        if int(share * daily_bytes) < control.plan.share_bytes:
            raise
        return  # Settings of an earlier release that cannot be planned keep their plan.
    check_budgets(manifest, replace(control, settings=settings, plan=plan), sites, control)


def check_budgets(
    manifest: Manifest,
    control: Control,
    sites: Mapping[str, SiteSettings],
    previous: Control | None = None,
) -> None:
    """Raise InputError unless the model trains on its share of the fleet's and each site's budget.

    Every change of a budget, a share or a model calls this. What did not fit with `previous`
    either, as an earlier release has accepted it, blocks only a change that makes it worse.
    """
    plan = control.plan
    if previous is None or _get_contact_sizes(plan) != _get_contact_sizes(previous.plan):
        check_upload_budget(plan)
    if not is_share_sufficient(manifest, control) and (
        previous is None
        or plan.share_bytes < previous.plan.share_bytes
        or is_share_sufficient(manifest, previous)
    ):
        raise InputError(
            f"{plan.share_bytes:,} bytes a day do not pay for a contact through a load balancer, "
            "with the manifest or a day's versions; raise the share or daily_bytes"
        )
    if previous is None:
        check_sites(sites, manifest, control)
    else:
        check_sites_after_change(sites, manifest, previous, control)


def is_share_sufficient(
    manifest: Manifest, control: Control, sites: Iterable[SiteSettings] = ()
) -> bool:
    """Return whether one of several models can follow its versions on every daily budget."""
    plan = control.plan
    if plan.budget_share == 1:
        return True
    with contextlib.suppress(InputError):  # The fast pace never lasts for a whole day.
        plan = create_plan(manifest, control.settings, control.device_counts)
    download_bytes = estimate_daily_download_bytes(manifest, plan)
    manifest_bytes = count_manifest_bytes(manifest, control)
    daily_bytes = min([plan.daily_bytes, *filter(None, (site.daily_bytes for site in sites))])
    return is_contact_affordable(plan, download_bytes, manifest_bytes, daily_bytes)


def _get_contact_sizes(plan: Plan) -> tuple[int, ...]:
    shell = plan.shells[0]
    return plan.daily_bytes, plan.share_bytes, shell.upload_bytes, shell.norm_bound


def describe_misfit(name: str, share: float, daily_bytes: int, error: InputError) -> str:
    return (
        f"the model {name!r} does not fit its share of {share:g} of {daily_bytes:,} bytes: {error}"
    )
