"""A charger's profiles, by the rules of OCPP's smart charging."""

from collections.abc import Iterable
from dataclasses import dataclass

from history import Json, parse_time

RATED_AMPERES, MIN_AMPERES = 30, 6
MAX_PURPOSES = ("ChargePointMaxProfile", "ChargingStationMaxProfile")


@dataclass(frozen=True)
class Profile:
    profile_id: int
    purpose: str
    stack_level: int
    start: float
    end: float
    amperes: float

    @staticmethod
    def parse_request(payload: Json) -> "Profile":
        """Parses a SetChargingProfile of either version, whose schedule has one period."""
        is_version_16 = "csChargingProfiles" in payload
        fields = payload["csChargingProfiles" if is_version_16 else "chargingProfile"]
        schedule = fields["chargingSchedule"] if is_version_16 else fields["chargingSchedule"][0]
        (period,) = schedule["chargingSchedulePeriod"]
        return Profile(
            fields["chargingProfileId" if is_version_16 else "id"],
            fields["chargingProfilePurpose"],
            fields["stackLevel"],
            parse_time(fields["validFrom"]),
            parse_time(fields["validTo"]),
            period["limit"],
        )


class ProfileStore:
    def __init__(self, profiles: Iterable[Profile]) -> None:
        self.profiles = set(profiles)

    def try_store(self, profile: Profile, may_replace: bool) -> bool:
        """In 1.6 a profile replaces another of its purpose and stack level. 2.0.1 rejects it."""
        others = {other for other in self.profiles if other.profile_id != profile.profile_id}
        conflicts = {other for other in others if (other.purpose, other.stack_level) == (profile.purpose, profile.stack_level)}
        if conflicts and not may_replace:
            return False
        self.profiles = others - conflicts | {profile}
        return True

    def try_remove(self, profile_id: int) -> bool:
        removed = {profile for profile in self.profiles if profile.profile_id == profile_id}
        self.profiles = self.profiles - removed
        return bool(removed)

    def find_amperes(self, purpose: str, time: float) -> float | None:
        """Within a purpose, the valid profile with the highest stack level prevails."""
        valid = [profile for profile in self.profiles if profile.purpose == purpose and profile.start <= time < profile.end]
        return max(valid, key=lambda profile: profile.stack_level).amperes if valid else None

    def compute_amperes(self, time: float) -> float:
        """A TxProfile overrides every TxDefaultProfile, and the station's maximum caps both."""
        outlet_purpose = "TxDefaultProfile" if self.find_amperes("TxProfile", time) is None else "TxProfile"
        limits = [self.find_amperes(purpose, time) for purpose in (outlet_purpose, *MAX_PURPOSES)]
        return min([RATED_AMPERES, *(limit for limit in limits if limit is not None)])

    def list_periods(self, start: int, duration_s: int) -> list[Json]:
        """Returns the periods of the composite schedule."""
        changes = {
            time for profile in self.profiles for time in (profile.start, profile.end) if start < time < start + duration_s
        }
        return [{"startPeriod": int(time - start), "limit": self.compute_amperes(time)} for time in sorted({start, *changes})]
