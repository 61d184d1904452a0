"""Small named values that are saved with the store."""
import json
from typing import Any, Callable, Iterator, Mapping, MutableMapping, Union

from . import _native, _units


class SavedAttributes(Mapping[str, Any]):
    """The attributes as of a commit."""

    def __init__(self, native: Union[_native.Job, _native.Store]) -> None:
        self._native = native

    def __getitem__(self, name: str) -> Any:
        text = self._native.attribute(name)
        if not text:
            raise KeyError(name)
        try:
            return json.loads(text)
        except ValueError:  # A program in another language wrote it.
            return text.decode(errors="replace")

    def __iter__(self) -> Iterator[str]:
        return iter(self._native.attribute_names())

    def __len__(self) -> int:
        return len(self._native.attribute_names())


class Attributes(SavedAttributes, MutableMapping[str, Any]):
    """Whatever JSON can hold. Reads show the last sync, and changes take effect at the next.

    Workers that set the same attribute in one epoch must agree.
    """

    def __init__(self, native: _native.Job, receiver: _native.Reductions,
                 check_change: Callable[[], None]) -> None:
        super().__init__(native)
        self._receiver, self._check_change = receiver, check_change

    def __setitem__(self, name: str, value: Any) -> None:
        self._set(name, json.dumps(value, sort_keys=True, default=_from_numpy))

    def __delitem__(self, name: str) -> None:
        self._set(name, "")

    def clear(self) -> None:
        for name in self:  # The inherited method would never end: deletions show only after a sync.
            del self[name]

    def _set(self, name: str, text: str) -> None:
        self._check_change()
        self._receiver.set_attribute(name, text)


def _from_numpy(value: Any) -> Any:
    _units.check_is_plain(value, "an attribute")
    if not hasattr(value, "tolist"):
        raise TypeError(f"an attribute can't hold a {type(value).__name__}")
    return value.tolist()
