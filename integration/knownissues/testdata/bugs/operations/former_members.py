"""The steps of "Returning to the former members" in docs/operations.md, for cell 0 with the survivor log-0-0."""
from deployment import *

SURVIVOR, FORMER_MEMBERS = "log-0-0", ("log-0-1", "log-0-2")


def recover_from_survivor(cluster: Deployment) -> None:
    """Keep the disks of the stopped FORMER_MEMBERS, whose machines seem lost, and start new nodes in their place."""
    for name in FORMER_MEMBERS:
        directory = cluster.get_data_directory(name)
        directory.rename(directory.with_suffix(".former"))
        directory.mkdir()
    cluster.recover_cell(0, SURVIVOR)


def return_to_former_members(cluster: Deployment) -> None:
    cluster.stop_processes(SURVIVOR, *FORMER_MEMBERS, stop_signal=signal.SIGTERM)
    for name in (SURVIVOR, *FORMER_MEMBERS):
        shutil.rmtree(cluster.get_data_directory(name))
    for name in FORMER_MEMBERS:
        cluster.get_data_directory(name).with_suffix(".former").rename(cluster.get_data_directory(name))
    summary = cluster.check_command("recover", "--data-dir", str(cluster.get_data_directory(FORMER_MEMBERS[0])))
    for role in ROLES:
        path = cluster.directory / "c" / role / "topology.json"
        topology = json.loads(path.read_text())
        topology["history_ids"]["0"] = int(re.findall(r"history (\d+)", summary)[0])
        path.write_text(json.dumps(topology))
    for name in (SURVIVOR, *FORMER_MEMBERS):
        cluster.start_log_node(name)
    cluster.wait_for_voters(0)
