import { type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import type { Page } from "@playwright/test";

/** Rewrites the answers that the page gets to one call. */
export const falsify = <Schema extends DescMessage>(
  page: Page,
  call: RegExp,
  schema: Schema,
  edit: (m: MessageShape<Schema>) => void,
) =>
  page.route(call, async (route) => {
    const response = await route.fetch();
    if (!response.ok()) return route.fulfill({ response });
    const message = fromBinary(schema, await response.body());
    edit(message);
    await route.fulfill({ response, body: Buffer.from(toBinary(schema, message)) });
  });
