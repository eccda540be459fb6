"""Patches for `inject_patch` that observe a node or shorten its waits."""

import asyncio
import os
import random
import shutil
import sys
from pathlib import Path

import psutil
from aiohttp.web_protocol import RequestHandler
from OpenSSL import SSL

from sparsefed.cluster.health.comparison import SampleWindow
from sparsefed.cluster.node import runtime
from sparsefed.coordinator.gateway import selection
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.etcd import compaction, members, monitor, versions
from sparsefed.etcd.files import database_records
from sparsefed.etcd.process import FIXED_OPTIONS
from sparsefed.etcd.start import report_exchange
from sparsefed.etcd.start.empty_starts import EmptyStarts
from sparsefed.network import http_server, tls_stream
from sparsefed.operations.changes import routes
from sparsefed.protocol.messages import CheckIn, Reason
from sparsefed.storage.metadata import MetadataUnavailableError


def capture_requests(directory):
    """Save all that the listeners receive, after TLS, in one file for each process."""
    receive_data, receive_record = RequestHandler.data_received, SSL.Connection.recv

    def save_data(data):
        with Path(directory, str(os.getpid())).open("ab") as file:
            file.write(data)
        return data

    RequestHandler.data_received = lambda self, data: receive_data(self, save_data(data))
    SSL.Connection.recv = lambda self, size: save_data(receive_record(self, size))


def capture_requests_with_fixed_secrets(directory):
    """Also give each run the same secrets, IDs and nonces."""
    os.urandom = random._urandom = random.Random(1).randbytes
    capture_requests(directory)


def close_rounds_from_rank(first_rank):
    """Answer each device from `first_rank` on as if it had checked in too late for its round."""
    find_exclusion = selection.find_exclusion

    def find_exclusion_by_rank(context, record, check_in):
        is_late = record.enrollment.rank >= first_rank
        return Reason.ROUND_CLOSING if is_late else find_exclusion(context, record, check_in)

    selection.find_exclusion = find_exclusion_by_rank


def delay_repeated_check_ins():
    """After a reply that names the next round, decide a check-in only early in an open round.

    A leader or a device that is late then cannot cause a second such reply.
    """
    decide_request = Admission._decide_request

    def needs_delay(context, contact):
        if not contact or contact.reason not in (Reason.ROUND_CLOSING, Reason.ALREADY_CONTRIBUTED):
            return False
        remaining_seconds = context.view.schedule.get_deadline(context.time) - context.time
        is_late = remaining_seconds <= context.view.control.plan.round_seconds / 2
        return is_late or context.is_version_closing

    async def decide_in_open_round(self, request, read, differences):
        is_check_in = isinstance(request.message, CheckIn)
        if is_check_in and needs_delay(read.context, read.record.progress.contact):
            asyncio.get_running_loop().call_later(0.05, self._reads.submit, request, True)
        else:
            await decide_request(self, request, read, differences)

    Admission._decide_request = decide_in_open_round


def set_snapshot_interval(entry_count):
    FIXED_OPTIONS["snapshot-count"] = entry_count


def set_maximum_check_age(seconds):
    runtime.MAXIMUM_CHECK_AGE_SECONDS = seconds


def delay_member_handshakes(seconds):
    """Slow down each new connection to a member service, as a long or busy link does."""
    serve_connections = http_server.serve_connections

    def serve_with_delay(server_socket, serve):
        async def serve_later(*arguments):
            await asyncio.sleep(seconds)
            await serve(*arguments)

        is_member = psutil.Process().name().endswith("member")
        return serve_connections(server_socket, serve_later if is_member else serve)

    http_server.serve_connections = serve_with_delay


def delay_verification(path):
    """Keep a member from verifying its copy of the data while `path` exists."""
    verify_learner = monitor.verify_learner

    async def verify_later(*arguments):
        if await asyncio.to_thread(os.path.exists, path):
            raise MetadataUnavailableError
        await verify_learner(*arguments)

    monitor.verify_learner = verify_later


def delay_promotion(path):
    """Keep a verified learner from requesting its vote while `path` exists."""
    promote_learner = members.promote_learner

    async def promote_later(*arguments):
        if not await asyncio.to_thread(os.path.exists, path):
            await promote_learner(*arguments)

    members.promote_learner = promote_later


def skip_record_checks():
    """Leave a damaged record to the comparison with the other members."""
    database_records.RecordChecker.add_record = lambda *_: None


def skip_record_checks_and_compactions():
    """Keep the revisions that decide a tie, however long the test takes."""
    skip_record_checks()
    compaction._RETENTION_SECONDS = 3600.0


def skip_record_checks_and_snapshots():
    """Also keep the log entries that a stopped voter lacks, so that it needs no copy."""
    skip_record_checks_and_compactions()
    set_snapshot_interval(100_000)


def refuse_hard_links():
    def raise_error(*_):
        raise PermissionError

    Path.hardlink_to = raise_error


def report_full_disk():
    """Report no free space for a directory that has a file named `full`."""
    get_usage = shutil.disk_usage

    def get_patched_usage(directory):
        usage = get_usage(directory)
        return usage._replace(free=0) if Path(directory, "full").exists() else usage

    shutil.disk_usage = get_patched_usage


def ignore_anomalies():
    """Keep a node from becoming slow. It still detects its isolation."""
    SampleWindow.find_anomaly = lambda *_: None


def ignore_anomalies_and_slow_quorums():
    ignore_anomalies()
    runtime.Node.is_quorum_slow = lambda _: False


def report_etcd_version(text):
    """Take the installed etcd for a supported one of that version."""
    version = versions.parse_version(text)
    versions.SUPPORTED_SERIES.setdefault(version.series, versions.ReleaseSeries(0, 0))
    versions.read_version = lambda _executable: version


def set_progress_timeout(seconds):
    tls_stream.PROGRESS_TIMEOUT_SECONDS = seconds


def omit_first_model_weights():
    """Accept a replacement as release 0.2.0 does."""
    request_model = routes.request_new_model
    routes.request_new_model = lambda context, request, _: request_model(context, request, None)


def report_no_history(node_name):
    """Form clusters as release 0.2.0 did: with one token, no start time, and this node's report."""
    publish_log = report_exchange.ReportExchange.publish_log
    prepare_new_cluster, replace_data = EmptyStarts.prepare_new_cluster, EmptyStarts._replace_data

    async def prepare_with_one_token(self):
        start = await prepare_new_cluster(self)
        return start and start._replace(token=self._node.cluster_config.cluster_id)

    EmptyStarts.prepare_new_cluster = prepare_with_one_token
    EmptyStarts._replace_data = lambda self, _time, has_source: replace_data(self, 0.0, has_source)

    def publish_without_history(self, log, *_history):
        publish_log(self, log)
        self.report = report_exchange.Report(
            membership=self.report.membership, report_id=self.report.report_id, log=log
        )

    if f"--name={node_name}" in sys.orig_argv:
        report_exchange.ReportExchange.publish_log = publish_without_history
