/** @file Writes the schemas of the OpenAPI descriptions as the TypeScript namespace `Api`, for the console's type check. */

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";

/**
 * @typedef {object} Schema
 * @property {string} [$ref]
 * @property {string} [type]
 * @property {string[]} [enum]
 * @property {Schema} [items]
 * @property {Schema} [additionalProperties]
 * @property {Record<string, Schema>} [properties]
 * @property {string[]} [required]
 */

/**
 * @param {Schema} schema
 * @returns {string}
 */
function formatType(schema) {
  if (schema.$ref) {
    return schema.$ref.replace("#/components/schemas/", "");
  }
  if (schema.enum) {
    return schema.enum.map((value) => JSON.stringify(value)).join(" | ");
  }
  if (schema.items) {
    return `Array<${formatType(schema.items)}>`;
  }
  if (schema.additionalProperties) {
    return `Record<string, ${formatType(schema.additionalProperties)}>`;
  }
  if (schema.properties) {
    const members = Object.entries(schema.properties).map(
      ([name, property]) => `${name}${schema.required?.includes(name) ? "" : "?"}: ${formatType(property)}`,
    );
    return `{ ${members.join("; ")} }`;
  }
  return schema.type === "integer" ? "number" : (schema.type ?? "unknown");
}

/** @type {Record<string, Schema>} */
const schemas = Object.assign(
  {},
  ...["center", "region"].map(
    (site) => JSON.parse(readFileSync(`docs/openapi-${site}.json`, "utf8")).components.schemas,
  ),
);
const declarations = Object.entries(schemas).map(([name, schema]) => `  type ${name} = ${formatType(schema)};\n`);
mkdirSync("build", { recursive: true });
writeFileSync("build/api-types.d.ts", `declare namespace Api {\n${declarations.join("")}}\n`);
