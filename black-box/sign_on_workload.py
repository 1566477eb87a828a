"""Users who sign in through an OpenID Connect provider that fails, disables users, changes groups and issues invalid tokens."""

import argparse
import base64
import hashlib
import json
import time
import uuid
from collections.abc import Callable
from functools import partial
from urllib.parse import parse_qsl, urlsplit

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from cluster import Cluster
from extension import Extension
from history import Json
from mock_service import MockService, Response, ServiceRequest
from workload import Workload

CLIENT_ID, REDIRECT_URI = "gridshed", "http://127.0.0.1:7399/"
TOKEN_LIFETIME_S = 20
ROLES_BY_GROUP = {"control-room": "dispatcher", "staff": "viewer"}
GROUP_LISTS = [["staff"], ["staff", "control-room"], ["control-room"], ["visitors"]]
TOKEN_DEFECTS = ["signature", "audience", "issuer", "expired", "unsigned", "unverified_email"]


def encode_base64(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


class IdentityProvider(MockService):
    FAULTS = ("unreachable", "slow", "error")

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster, "provider")
        self.key, self.foreign_key = (rsa.generate_private_key(65537, 2048) for _ in range(2))
        self.users: dict[str, Json] = {}
        self.codes: dict[str, tuple[str, str]] = {}  # The user and the code challenge.

    def create_id_token(self, name: str) -> str:
        user, now = self.users[name], int(time.time())
        defect = user["defect"]
        claims = {
            "iss": self.url + "/other" * (defect == "issuer"),
            "aud": "other" if defect == "audience" else CLIENT_ID,
            "iat": now - 900 * (defect == "expired"),
            "exp": now + 300 - 900 * (defect == "expired"),
            "sub": name,
            "email": name,
            "email_verified": defect != "unverified_email",
            "groups": user["groups"],
        }
        header = {"alg": "none"} if defect == "unsigned" else {"alg": "RS256", "kid": "1"}
        content = ".".join(encode_base64(json.dumps(part).encode()) for part in (header, claims))
        signature = (self.foreign_key if defect == "signature" else self.key).sign(
            content.encode(), padding.PKCS1v15(), hashes.SHA256()
        )
        return content + "." + ("" if defect == "unsigned" else encode_base64(signature))

    def handle_request(self, request: ServiceRequest) -> Response | None:
        if self.fault in ("unreachable", "error"):
            return (500, {}) if self.fault == "error" else None
        time.sleep(7 if self.fault == "slow" else 0)
        if request.path == "/.well-known/openid-configuration":
            endpoints = {name: f"{self.url}/{name}" for name in ("authorization_endpoint", "token_endpoint", "jwks_uri")}
            return 200, {"issuer": self.url, "subject_types_supported": ["public"], **endpoints}
        if request.path == "/jwks_uri":
            modulus = encode_base64(self.key.public_key().public_numbers().n.to_bytes(256))
            return 200, {"keys": [{"kty": "RSA", "kid": "1", "e": "AQAB", "n": modulus}]}
        form = dict(parse_qsl(request.body.decode()))
        name = form.get("refresh_token", "")
        if "code" in form:
            name, challenge = self.codes.pop(form["code"], ("", ""))
            name *= challenge == encode_base64(hashlib.sha256(form["code_verifier"].encode()).digest())
        if name not in self.users or self.users[name]["is_disabled"]:
            return 400, {"error": "invalid_grant"}
        return 200, {
            "access_token": "unused",
            "token_type": "Bearer",
            "refresh_token": name,
            "id_token": self.create_id_token(name),
        }


class SignOnExtension(Extension):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.provider = IdentityProvider(cluster)
        roles = [{"group": group, "role": role} for group, role in ROLES_BY_GROUP.items()]
        cluster.update_settings(
            oidc={"issuer": self.provider.url, "client_id": CLIENT_ID, "roles": roles, "token_lifetime": f"PT{TOKEN_LIFETIME_S}S"}
        )

    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        users: list[Callable[[], None]] = [partial(self.run_user, workload, f"user{index}@example.com") for index in range(2)]
        return [*users, partial(self.provider.run_faults, self.options.seed, workload.deadline)]

    def request_grant(self, name: str, refresh_token: str | None) -> Json:
        send_request = partial(self.cluster.send_request, "POST", timeout_s=15, is_recorded=False)
        if refresh_token:
            return send_request("/v1/sign-on/renewals", {"refresh_token": refresh_token})
        authorization = send_request("/v1/sign-on/authorizations", {"redirect_uri": REDIRECT_URI})
        if authorization["http_status"] != 200:
            return authorization
        code = uuid.uuid4().hex
        self.provider.codes[code] = name, dict(parse_qsl(urlsplit(authorization["url"]).query))["code_challenge"]
        return send_request(
            "/v1/sign-on/tokens", {"code": code, "code_verifier": authorization["code_verifier"], "redirect_uri": REDIRECT_URI}
        )

    def run_user(self, workload: Workload, name: str) -> None:
        cluster, refresh_token, grants = self.cluster, None, list[tuple[str, Json]]()
        while time.time() < workload.deadline:
            user = self.provider.users[name] = {
                "groups": self.random.choice(GROUP_LISTS),
                "is_disabled": self.random.random() < 0.15,
                "defect": self.random.choice(TOKEN_DEFECTS) if self.random.random() < 0.25 else None,
            }
            sent_time, refresh_token = time.time(), refresh_token if self.random.random() < 0.6 else None
            response = self.request_grant(name, refresh_token)
            token = response.pop("token", None)
            entry = cluster.record_entry(
                "sign_on", name=name, user=user, is_renewal=bool(refresh_token), sent_time=sent_time, response=response
            )
            if token:
                refresh_token, grants = response["refresh_token"], [*grants[-4:], (token, entry)]
            for token, grant in self.random.sample(grants, min(2, len(grants))):
                site = self.random.choice(list(cluster.node_ids))
                send_request = partial(cluster.send_request, site=site, token=token, timeout_s=3, grant=grant)
                send_request("GET", "/v1/session", operation="use_grant")
                send_request("POST", "/v1/events/absent/cancel", {}, operation="cancel_with_grant")
            time.sleep(self.random.uniform(1, 4))
