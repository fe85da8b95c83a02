<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="dev.tiller.cli.support.ExpectedLogFilter"/>
    <encoder>
      <pattern>time=%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} level=%level logger=%logger{0} %replace(message="%replace(%msg){'["\\]','\\$0'}" %kvp){'\p{Cntrl}+',' '}%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.tiller" level="${TILLER_LOG_LEVEL:-INFO}"/>
  <root level="${TILLER_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
