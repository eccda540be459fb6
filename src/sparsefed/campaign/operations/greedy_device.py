"""A device that downloads the model again and again, so that the ledger must refuse it (P2)."""

from collections import Counter
from collections.abc import Iterator
from http import HTTPStatus

from sparsefed.campaign.recording.deployment import Deployment
from sparsefed.campaign.recording.probes import send_request
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.protocol import framing
from sparsefed.protocol.credentials import load_credential
from sparsefed.protocol.messages import CheckIn, ShellProgress

METERED_SITE = "metered"
_DAILY_BYTES = 20_000
SHARED_DAILY_BYTES = 60_000  # Each model's share of a site's budget must pay for a contact.
# A download of a model with few versions is charged only about 80 bytes.
_MAXIMUM_REQUEST_COUNT = _DAILY_BYTES // 40


class GreedyDevice:
    def __init__(self, deployment: Deployment) -> None:
        self.refusal_count = 0
        self._deployment = deployment
        self._credential = load_credential(deployment.enroll_device("greedy", METERED_SITE, 512))
        self._day, self._transfer_number = self._credential.day, 1
        self._received_bytes: Counter[tuple[int, int]] = Counter()
        """By branch and day: a restore returns the ledger to the backup's."""
        self.set_budget(_DAILY_BYTES)

    def set_budget(self, daily_bytes: int) -> None:
        self._deployment.run_command(
            "configure", f"--site={METERED_SITE}", f"--daily-bytes={daily_bytes}"
        )
        self._daily_bytes = daily_bytes

    def spend_budget(self) -> Iterator[str]:
        """Download until a gateway sends nothing more, and yield each violation."""
        nodes, credential = load_config(self._deployment.config_directory).nodes, self._credential
        for index in range(_MAXIMUM_REQUEST_COUNT):
            shells = (ShellProgress(0),) * 3
            message = CheckIn(0, None, self._transfer_number, self._day, 0, 0, shells, False)
            body = framing.encode_request(credential.device_number, credential.secret, message)
            status, content = send_request(nodes[index % len(nodes)].device_address, "/", body=body)
            if status != HTTPStatus.OK:  # After a rotation, because it never renews its secret.
                return
            start = framing.REPLY_PREFIX_BYTES
            stop = start + framing.decode_reply_size(content[:start])
            reply = framing.decode_reply(content[start:stop])
            self._day, self._transfer_number = reply.day, reply.transfer_number + 1
            key = len(self._deployment.recorder.branches), reply.day
            self._received_bytes[key] += len(content) - stop
            if (size := max(self._received_bytes[key], reply.charged_bytes)) > self._daily_bytes:
                yield f"P2: a device with a budget of {self._daily_bytes} bytes has used {size}"
                return
            if not reply.parts and 2 * reply.charged_bytes > self._daily_bytes:
                self.refusal_count += 1
                return
