// Routes the URL's fragment to a page, and refreshes the page while it is visible.

import { getSession, removeSession, sendRequest } from "./api.js";
import { createHeading } from "./components.js";
import { createEventsPage } from "./pages/events.js";
import { createJobPage } from "./pages/job.js";
import { createJobsPage } from "./pages/jobs.js";
import { createLoginPage } from "./pages/login.js";
import { createOverviewPage } from "./pages/overview.js";
import { createReleasePage, createReleasesPage } from "./pages/releases.js";
import { createRepairsPage } from "./pages/repairs.js";
import { createTaskPage } from "./pages/task.js";
import { createWorkerPage, createWorkersPage } from "./pages/workers.js";
import { createPolling } from "./polling.js";
import { finishLogin } from "./single-sign-on.js";

// A page is a function of a context and the path's parameter. It returns `{elements, pollers}`.
// The context is `{path, query, runRefresh}`.
const ROUTES = [
  [/^\/$/, createOverviewPage],
  [/^\/jobs$/, createJobsPage],
  [/^\/jobs\/([^/]+)$/, createJobPage],
  [/^\/releases$/, createReleasesPage],
  [/^\/releases\/([^/]+)$/, createReleasePage],
  [/^\/workers$/, createWorkersPage],
  [/^\/workers\/([^/]+)$/, createWorkerPage],
  [/^\/tasks\/(\d+)$/, createTaskPage],
  [/^\/events$/, createEventsPage],
  [/^\/repairs$/, createRepairsPage],
];

const navigation = document.getElementById("navigation");
const errorBanner = document.getElementById("request-error");
const container = document.getElementById("page");
let currentPolling = null;

function signOut(error) {
  removeSession();
  showPage(error);
}

function createPage(context) {
  for (const [pattern, createRoutedPage] of ROUTES) {
    const match = pattern.exec(context.path);
    // A parameter that is not valid percent-encoding names nothing.
    if (match && isDecodable(match[0])) {
      return createRoutedPage(context, ...match.slice(1).map(decodeURIComponent));
    }
  }
  return { elements: [createHeading("Page not found")], pollers: [] };
}

function isDecodable(text) {
  try {
    decodeURIComponent(text);
    return true;
  } catch {
    return false;
  }
}

async function showPage(signOutError) {
  currentPolling?.stop();
  const polling = (currentPolling = createPolling(errorBanner, signOut));
  const [path, query] = (location.hash.slice(1) || "/").split("?");
  const context = { path, query: new URLSearchParams(query), runRefresh: polling.runRefresh };
  const session = getSession();
  const page = session ? createPage(context) : createLoginPage(signOutError, showPage);
  navigation.hidden = !session;
  document.getElementById("identity").textContent = session && `${session.name} (${session.role})`;
  for (const link of navigation.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#/${path.split("/")[1]}` ? "page" : null;
  }
  container.ariaBusy = "true";
  container.replaceChildren(...page.elements);
  container.querySelector("[autofocus]")?.focus();
  scrollTo(0, 0);
  await polling.start(page.pollers);
  if (polling === currentPolling) {
    container.ariaBusy = "false";
  }
}

document.getElementById("sign-out").addEventListener("click", () => {
  if (getSession()?.isLogin) {
    // Without a response, the token ends at its expiry.
    sendRequest("DELETE", "/v1/token").catch(() => {});
  }
  signOut();
});
addEventListener("hashchange", () => showPage());
finishLogin().then(() => showPage(), showPage);
