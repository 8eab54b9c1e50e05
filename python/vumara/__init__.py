"""A client for the Vumara movement-authority service, with its own output voter."""

from . import commands, movement
from .chain import load_cluster
from .client import Client
from .config import Cluster, DeviceKeys, load_device_keys, read_layout_digest
from .controller import Controller
from .crossing import NetworkBlock
from .dispatcher import Dispatcher
from .errors import (
    CommandPendingError,
    ConfigError,
    EncodingError,
    ForkedProcessError,
    KeysRevokedError,
    LayoutMismatchError,
    RecoveredError,
    VumaraError,
)
from .layout import Topology, load_topology
from .network import Network, load_network, load_network_keys
from .network_dispatcher import AreaResult, AreaStatus, NetworkDispatcher, TrainOrderResult
from .network_train import NetworkTrain
from .sensor import Sensor, SensorState
from .train import Train
from .voter import Certificate

__all__ = [
    "AreaResult",
    "AreaStatus",
    "Certificate",
    "Client",
    "Cluster",
    "CommandPendingError",
    "ConfigError",
    "Controller",
    "DeviceKeys",
    "Dispatcher",
    "EncodingError",
    "ForkedProcessError",
    "KeysRevokedError",
    "LayoutMismatchError",
    "Network",
    "NetworkBlock",
    "NetworkDispatcher",
    "NetworkTrain",
    "RecoveredError",
    "Sensor",
    "SensorState",
    "Topology",
    "Train",
    "TrainOrderResult",
    "VumaraError",
    "commands",
    "load_cluster",
    "load_device_keys",
    "load_network",
    "load_network_keys",
    "load_topology",
    "movement",
    "read_layout_digest",
]
