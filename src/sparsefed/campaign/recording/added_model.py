"""Records an added model like the default one, so that the same checks apply to it."""

import re

import msgspec

from sparsefed.campaign.recording.checks import count_acknowledged, list_violations
from sparsefed.campaign.recording.deployment import Deployment
from sparsefed.campaign.recording.probes import wait_until_resolved
from sparsefed.campaign.recording.record import AgentRecord, Backup
from sparsefed.campaign.recording.version_recorder import VersionRecorder
from sparsefed.operations.models.messages import MODELS_PATH, ModelStatus
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

MODEL_NAME = "second"


class AddedModelRecorder(VersionRecorder):
    def __init__(self, deployment: Deployment) -> None:
        super().__init__(deployment.config_directory, MODEL_NAME)
        self._deployment = deployment
        self.is_recording = False

    def list_models(self) -> list[ModelStatus]:
        content = self._deployment.recorder.fetch_content(MODELS_PATH)
        return msgspec.json.decode(content, type=list[ModelStatus])

    def start_recording(self) -> None:
        self.is_recording = True
        self._deployment.repeat_in_background(self.read_new_versions)

    def start_restored_branch(self, backup: Backup) -> None:
        output = self._deployment.run_command("restore", backup.path, "--verify-only")
        version = int(re.findall(rf"{MODEL_NAME} at version (\d+)", output)[0])
        index = len(self.branches) - 1
        self.start_branch(msgspec.structs.replace(backup, branch_index=index, version=version))

    def finish_recording(self) -> tuple[list[str], int]:
        """Return the violations and the acknowledged updates. A removal deletes the evidence."""
        deployment, model_id = self._deployment, self.list_models()[-1].model_id
        for agent in deployment.agents:
            agent.record_added_state(MODEL_NAME, model_id)
        deployment.record_staged_updates(self)
        self.is_recording = False
        self.suspend_recording()
        agents = [AgentRecord(path, MODEL_NAME) for path in deployment.directory.glob("*.record")]
        violations = [f"{MODEL_NAME}: {text}" for text in list_violations(self.branches, agents)]
        deployment.run_command("resume", "--model", MODEL_NAME)
        for agent in deployment.agents:
            agent.restart()
        return violations, count_acknowledged(agents)

    def wait_for_removal(self) -> None:
        def find_problem() -> str | None:
            if [model.name for model in self.list_models()] != [DEFAULT_MODEL_NAME]:
                return "the cluster still lists the removed model"
            if paths := list(self._deployment.directory.glob("agent-*/state/models/*")):
                return f"{paths[0]} has outlasted its model"
            share = self._deployment.get_status()["plan"]["budget_share"]
            return None if share == 1 else f"the default model has the share {share}"

        wait_until_resolved(find_problem)
