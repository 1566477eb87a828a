/**
 * @file An OpenID Connect provider on loopback, for SignOnTest.
 *
 * Usage: node identity-provider.js DIRECTORY REDIRECT_URI...
 * DIRECTORY has certificate.pem, key.pem, and groups.json with the groups of each enabled user. Prints its issuer.
 * A file slow-token delays the next answer of the token endpoint by 6 s, and a file failing-me fails the next UserInfo request.
 */

import { existsSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:https";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import Provider from "oidc-provider";

const [directory, ...redirectUris] = process.argv.slice(2);
const readText = (name) => readFileSync(join(directory, name), "utf8");

function consumeFile(name) {
  const isPresent = existsSync(join(directory, name));
  rmSync(join(directory, name), { force: true });
  return isPresent;
}

function findAccount(_context, accountId) {
  const groups = JSON.parse(readText("groups.json"))[accountId];
  return groups && { accountId, claims: () => ({ sub: accountId, email: `${accountId}@utility.example`, groups }) };
}

const server = createServer({ cert: readText("certificate.pem"), key: readText("key.pem") });
server.listen(0, "127.0.0.1", () => {
  const provider = new Provider(`https://127.0.0.1:${server.address().port}`, {
    clients: [
      {
        client_id: "gridshed",
        client_secret: "client-secret",
        redirect_uris: redirectUris,
        grant_types: ["authorization_code", "refresh_token"],
      },
    ],
    claims: { email: ["email"], profile: ["groups"] },
    findAccount,
    rotateRefreshToken: true,
  });
  // Its development pages would load a font from the internet.
  provider.use(async (context, next) => {
    if (context.path === "/me" && consumeFile("failing-me")) {
      context.status = 503;
      return;
    }
    await next();
    if (context.path === "/token" && consumeFile("slow-token")) {
      await setTimeout(6000);
    }
    if (typeof context.body === "string") {
      context.body = context.body.replaceAll(/@import url\(.*?\);/g, "");
    }
  });
  server.on("request", provider.callback());
  console.log(provider.issuer);
});
